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
		if err := applyPrefixFlags(&grant); err != nil {
			return err
		}
		return issueCredential(command, *layout, func(file *config.CredentialsFile) (_ config.Grant, err error) {
			if grant.Identity, err = selectIdentity(grant, file, *isNewIdentity); err == nil && !hasPrefixFlag(command) {
				err = refuseDroppedPrefixes(file, grant.Identity)
			}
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
	identity := command.Flags().String("identity", "", "the credential's client identity; required if that gains the role post")
	isNewIdentity := command.Flags().Bool("new-identity", false, "accept an identity that gains the role post even if it resembles another")
	command.RunE = func(command *cobra.Command, args []string) error {
		err := layout.Update(func(directory *provision.Directory) error {
			file, err := directory.ReadCredentials()
			if err != nil {
				return err
			}
			grant, err := directory.ReadGrant(args[0])
			if err != nil {
				return err
			}
			if *identity != "" && *identity != grant.Identity {
				return fmt.Errorf("credential name=%q has identity=%q, not %q: run `kalden credential create` with that --identity", grant.Name, grant.Identity, *identity)
			}
			if slices.Contains(getRoles(), config.RolePost) {
				err = checkPostingIdentity(grant, file, *identity != "", *isNewIdentity)
			}
			if err := cmp.Or(err, refuseUnlimitedRoles(&grant, file, getRoles())); err != nil {
				return err
			}
			return directory.GrantRoles(args[0], getRoles())
		})
		if err != nil {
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
func selectIdentity(grant config.Grant, file *config.CredentialsFile, isNewIdentity bool) (string, error) {
	isNamed := grant.Identity != ""
	grant.Identity = cmp.Or(grant.Identity, grant.Name)
	if isNewIdentity && slices.Contains(file.ListIdentities(), grant.Identity) {
		return "", fmt.Errorf("--new-identity was given, but identity=%q exists", grant.Identity)
	}
	if !slices.Contains(grant.Roles, config.RolePost) {
		return grant.Identity, nil
	}
	return grant.Identity, checkPostingIdentity(grant, file, isNamed, isNewIdentity)
}

// checkPostingIdentity fails if the identity of grant may gain the role post by accident. isNamed is set if --identity has named it.
func checkPostingIdentity(grant config.Grant, file *config.CredentialsFile, isNamed, isNewIdentity bool) error {
	canPost := func(credential config.Credential) bool {
		return credential.Identity == grant.Identity && credential.HasRole(config.RolePost)
	}
	if isNewIdentity || slices.ContainsFunc(file.Credentials, canPost) || isNamed && slices.Contains(file.RetiredIdentities, grant.Identity) {
		return nil
	}
	knownIdentities := slices.DeleteFunc(file.ListIdentities(), func(known string) bool { return known == grant.Identity })
	if !isNamed {
		return fmt.Errorf("credential name=%q has the role post, so it needs --identity: request keys belong to an identity, "+
			"and a retry under another one moves money again. To replace a credential, run `kalden credential rotate OLD_NAME NEW_NAME`; "+
			"for a new client, add --identity=%s. The existing identities are %q", grant.Name, grant.Identity, knownIdentities)
	}
	for _, known := range knownIdentities {
		if isPossibleMisspelling(grant.Identity, known) {
			return fmt.Errorf("identity=%q is new, but resembles the existing identity %q, whose retries would move money again under it; "+
				"if it is another client, add --new-identity", grant.Identity, known)
		}
	}
	return nil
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
		return issueCredential(command, *layout, func(*config.CredentialsFile) (config.Grant, error) {
			grant, err := layout.ReadGrant(args[0])
			if err != nil {
				return grant, err
			}
			if grant.Name = args[1]; command.Flags().Changed("certificate") {
				grant.UseCertificate = *useCertificate
			}
			err = applyPrefixFlags(&grant)
			return grant, err
		})
	}
	return addJSONFlag(command)
}

// issueCredential issues and prints the grant of selectGrant, which runs while layout is locked.
func issueCredential(command *cobra.Command, layout provision.Layout, selectGrant func(*config.CredentialsFile) (config.Grant, error)) error {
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
		if summary.Grant, err = selectGrant(file); err == nil && hasPrefixFlag(command) {
			err = file.CheckRoomForGrant(summary.Grant)
		}
		if err != nil {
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
