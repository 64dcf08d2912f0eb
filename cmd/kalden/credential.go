package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

const credentialCopyHint = "Copy credentials.json from each gateway's directory to its server; gateways load it within a second."

func init() {
	rootCommand.AddCommand(newGroupCommand("credential", "Create, extend, rotate, list and revoke client credentials",
		newCredentialCreateCommand(), newCredentialGrantCommand(), newCredentialRotateCommand(), newCredentialRevokeCommand(), newCredentialListCommand()))
}

func newCredentialCreateCommand() *cobra.Command {
	command := &cobra.Command{Use: "create NAME", Short: "Issue a token or client certificate, in a cluster file", Args: cobra.ExactArgs(1)}
	layout := addDirectoryFlag(command)
	var grant config.Grant
	command.Flags().StringVar(&grant.Identity, "identity", "", "client identity, which owns request keys; required for a new identity with the role post (default NAME)")
	getRoles, applyPrefixFlags := addRolesFlag(command), addPrefixFlags(command)
	command.Flags().BoolVar(&grant.UseCertificate, "certificate", false, "issue a client certificate instead of a token")
	isNewIdentity := command.Flags().Bool("new-identity", false, "require that the identity is new, and accept it even if it resembles an existing one")
	command.RunE = func(command *cobra.Command, args []string) error {
		grant.Name = args[0]
		grant.Roles = getRoles()
		applyPrefixFlags(&grant.Scope)
		return issueCredential(command, *layout, func(knownIdentities []string) (_ config.Grant, err error) {
			grant.Identity, err = selectIdentity(grant, knownIdentities, *isNewIdentity)
			return grant, err
		})
	}
	return addJSONFlag(command)
}

// addRolesFlag adds the required flag --roles, and returns the function that reads it.
func addRolesFlag(command *cobra.Command) func() []config.Role {
	roleNames := command.Flags().StringSlice("roles", nil, fmt.Sprintf("comma-separated roles, of %v", config.AllRoles))
	cobra.CheckErr(command.MarkFlagRequired("roles"))
	return func() (roles []config.Role) {
		for _, roleName := range *roleNames {
			roles = append(roles, config.Role(strings.TrimSpace(roleName)))
		}
		return roles
	}
}

func newCredentialGrantCommand() *cobra.Command {
	command := &cobra.Command{Use: "grant NAME", Short: "Add roles to a credential, which keeps its token or certificate", Args: cobra.ExactArgs(1)}
	layout, getRoles := addDirectoryFlag(command), addRolesFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := layout.Update(func(directory *provision.Directory) error { return directory.GrantRoles(args[0], getRoles()) }); err != nil {
			return err
		}
		grant, err := layout.ReadGrant(args[0])
		if err != nil {
			return err
		}
		return printResult(command, grant, func(output io.Writer) {
			fmt.Fprintf(output, "%s has the roles %v.\n%s\n", grant.Name, grant.Roles, credentialCopyHint)
		})
	}
	return addJSONFlag(command)
}

var separatorRemover = strings.NewReplacer("-", "", "_", "", ".", "")

// seriesSuffix ends the members of a series, such as shop1 and shop2, or shop-a and shop-b.
var seriesSuffix = regexp.MustCompile(`([-_.][a-z]|[0-9]+)$`)

// isPossibleMisspelling reports whether two different identities are at most two edits apart, ignoring
// letter case and separators, and are not members of one series.
func isPossibleMisspelling(identity, known string) bool {
	if seriesSuffix.ReplaceAllString(identity, "#") == seriesSuffix.ReplaceAllString(known, "#") {
		return strings.TrimLeft(seriesSuffix.FindString(identity), "-_.0") == strings.TrimLeft(seriesSuffix.FindString(known), "-_.0")
	}
	identity, known = strings.ToLower(separatorRemover.Replace(identity)), strings.ToLower(separatorRemover.Replace(known))
	return levenshtein.ComputeDistance(identity, known) <= min(2, len(known)/2)
}

// selectIdentity returns the identity for grant, whose Identity may be empty. A client that gets a new
// identity by accident loses its request keys, and its retries then move money again.
func selectIdentity(grant config.Grant, knownIdentities []string, isNewIdentity bool) (string, error) {
	identity := cmp.Or(grant.Identity, grant.Name)
	if isKnown := slices.Contains(knownIdentities, identity); isKnown && isNewIdentity {
		return "", fmt.Errorf("--new-identity was given, but identity=%q exists", identity)
	} else if isKnown || isNewIdentity {
		return identity, nil
	}
	if grant.Identity == "" && slices.Contains(grant.Roles, config.RolePost) {
		return "", fmt.Errorf("credential name=%q has the role post, so it needs --identity: request keys belong to an identity, "+
			"and a retry under another one moves money again. To replace a credential, run `kalden credential rotate OLD_NAME %[1]s`; "+
			"for a new client, add --identity=%[1]s. The existing identities are %q", grant.Name, knownIdentities)
	}
	for _, known := range knownIdentities {
		if slices.Contains(grant.Roles, config.RolePost) && isPossibleMisspelling(identity, known) {
			return "", fmt.Errorf("identity=%q is new, but resembles the existing identity %q, whose retries would move money again under it; "+
				"if it is another client, add --new-identity", identity, known)
		}
	}
	return identity, nil
}

func newCredentialRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate NAME NEW_NAME",
		Short: "Issue a credential with the identity, roles and prefixes of another",
		Long: "Issue a credential with the identity, roles and prefixes of another, so that retries still find their request keys.\n" +
			"A flag with prefixes replaces that list. NAME stays valid until `kalden credential revoke NAME`.",
		Args: cobra.ExactArgs(2),
	}
	layout := addDirectoryFlag(command)
	useCertificate := command.Flags().Bool("certificate", false, "issue a client certificate, or with =false a token (default: the kind of NAME)")
	applyPrefixFlags := addPrefixFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		return issueCredential(command, *layout, func([]string) (config.Grant, error) {
			grant, err := layout.ReadGrant(args[0])
			if grant.Name = args[1]; command.Flags().Changed("certificate") {
				grant.UseCertificate = *useCertificate
			}
			applyPrefixFlags(&grant.Scope)
			return grant, err
		})
	}
	return addJSONFlag(command)
}

// issueCredential issues and prints the grant of selectGrant, which runs while layout is locked.
func issueCredential(command *cobra.Command, layout provision.Layout, selectGrant func(knownIdentities []string) (config.Grant, error)) error {
	var summary struct {
		config.Grant
		IsNewIdentity bool   `json:"is_new_identity"`
		ClusterFile   string `json:"cluster_file"`
	}
	err := layout.Update(func(directory *provision.Directory) error {
		file, err := directory.ReadCredentials()
		if err != nil {
			return err
		}
		knownIdentities := file.ListIdentities()
		if summary.Grant, err = selectGrant(knownIdentities); err != nil {
			return err
		}
		summary.IsNewIdentity, summary.ClusterFile = !slices.Contains(knownIdentities, summary.Identity), layout.GetClusterFile(summary.Name)
		return directory.IssueCredential(summary.Grant)
	})
	if err != nil {
		return err
	}
	return printResult(command, summary, func(output io.Writer) {
		if summary.IsNewIdentity {
			fmt.Fprintf(output, "%s has the NEW identity %s, which shares no request key with any other.\n", summary.Name, summary.Identity)
		} else {
			fmt.Fprintf(output, "%s has the existing identity %s and its request keys.\n", summary.Name, summary.Identity)
		}
		printScope(output, &summary.Grant)
		fmt.Fprintf(output, "Give the client the directory of %s\n%s\n", summary.ClusterFile, credentialCopyHint)
	})
}

func newCredentialRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Stop accepting a credential", Args: cobra.ExactArgs(1)}
	layout := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if err := layout.Update(func(directory *provision.Directory) error { return directory.RevokeCredential(args[0]) }); err != nil {
			return err
		}
		return printResult(command, map[string]string{"name": args[0]}, func(output io.Writer) {
			fmt.Fprintf(output, "Revoked %s.\n%s\n", args[0], credentialCopyHint)
		})
	}
	return addJSONFlag(command)
}

func newCredentialListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the accepted credentials, and the identities that have none", Args: cobra.NoArgs}
	layout := addDirectoryFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := layout.ReadCredentials()
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"credentials": file.Credentials, "identities": file.ListIdentities()}, func(output io.Writer) {
			fmt.Fprintln(output, "NAME\tIDENTITY\tKIND\tROLES\tPREFIXES")
			for _, credential := range file.Credentials {
				kind := "token"
				if credential.CertificateSHA256 != "" {
					kind = "certificate"
				}
				fmt.Fprintf(output, "%s\t%s\t%s\t%v\t%s\n", credential.Name, credential.Identity, kind, credential.Roles, formatScope(&credential.Scope))
			}
			for _, identity := range file.RetiredIdentities {
				fmt.Fprintf(output, "-\t%s\tnone\t[]\t-\n", identity)
			}
		})
	}
	return addJSONFlag(command)
}
