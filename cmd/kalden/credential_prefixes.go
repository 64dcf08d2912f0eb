package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalden/kalden/internal/server/config"
)

// anyAccount is the value of a prefix flag that sets no limit.
const anyAccount = "*"

// prefixList is one list of a config.Scope, the verb that it limits, and the role that uses it.
type prefixList struct {
	verb     string
	role     config.Role
	prefixes *config.Prefixes
}

func getPrefixLists(scope *config.Scope) []prefixList {
	return []prefixList{{"debit", config.RolePost, &scope.DebitPrefixes}, {"credit", config.RolePost, &scope.CreditPrefixes}, {"read", config.RoleRead, &scope.ReadPrefixes}}
}

func (l prefixList) getFlagName() string { return l.verb + "-prefixes" }

func hasPrefixFlag(command *cobra.Command) bool {
	return slices.ContainsFunc(getPrefixLists(&config.Scope{}), func(list prefixList) bool { return command.Flags().Changed(list.getFlagName()) })
}

// addPrefixFlags adds a flag for each list of a scope, and returns the function that replaces the lists whose flags are given.
// If the grant had no list before, an omitted one becomes the debit prefixes. Without those, a role that uses the list needs its flag.
func addPrefixFlags(command *cobra.Command) func(*config.Grant) error {
	valuesByVerb := map[string]*[]string{}
	for _, list := range getPrefixLists(&config.Scope{}) {
		usage := "comma-separated prefixes of the account IDs that the credential may " + list.verb + ", or '" + anyAccount + "' for every account"
		if list.verb != "debit" {
			usage += " (default: the list of a limited credential that is rotated, or else the debit prefixes)"
		}
		valuesByVerb[list.verb] = command.Flags().StringSlice(list.getFlagName(), nil, usage)
	}
	return func(grant *config.Grant) error {
		fillsOmittedLists := !grant.IsLimited() && hasPrefixFlag(command)
		for _, list := range getPrefixLists(&grant.Scope) {
			switch values := *valuesByVerb[list.verb]; {
			case slices.Equal(values, []string{anyAccount}):
				*list.prefixes = nil
			case command.Flags().Changed(list.getFlagName()):
				*list.prefixes = config.Prefixes{} // Validation refuses an empty value, which nil would turn into no limit.
				for _, prefix := range values {
					*list.prefixes = append(*list.prefixes, strings.TrimSpace(prefix))
				}
			case !fillsOmittedLists:
			case grant.DebitPrefixes != nil:
				*list.prefixes = grant.DebitPrefixes
			case slices.Contains(grant.Roles, list.role):
				return fmt.Errorf("credential name=%q has prefixes and the role %s, so it needs --%s; '%s' permits every account", grant.Name, list.role, list.getFlagName(), anyAccount)
			}
		}
		return nil
	}
}

// refuseDroppedPrefixes fails if a credential of identity has prefixes, which a new one without any flag would lose.
func refuseDroppedPrefixes(file *config.CredentialsFile, identity string) error {
	for _, credential := range file.Credentials {
		if credential.Identity == identity && credential.IsLimited() {
			return fmt.Errorf("credential name=%q of identity=%q is limited to %s: pass the flags --debit-prefixes, --credit-prefixes and --read-prefixes; '%s' permits every account",
				credential.Name, identity, formatScope(&credential.Scope), anyAccount)
		}
	}
	return nil
}

// refuseUnlimitedRoles fails if the identity of grant has prefixes, but grant has none in a list that one of the added roles would begin to use.
func refuseUnlimitedRoles(grant *config.Grant, file *config.CredentialsFile, addedRoles []config.Role) error {
	isLimited := refuseDroppedPrefixes(file, grant.Identity) != nil
	for _, list := range getPrefixLists(&grant.Scope) {
		if isLimited && *list.prefixes == nil && slices.Contains(addedRoles, list.role) && !slices.Contains(grant.Roles, list.role) {
			return fmt.Errorf("the identity of credential name=%q has prefixes, but with the role %s it could %s every account: run `kalden credential create` with --identity=%s, all roles and --%s",
				grant.Name, list.role, list.verb, grant.Identity, list.getFlagName())
		}
	}
	return nil
}

// formatScope returns a table cell such as "debit=cards: credit=* read=cards:,fees:".
func formatScope(scope *config.Scope) string {
	if !scope.IsLimited() {
		return "-"
	}
	var parts []string
	for _, list := range getPrefixLists(scope) {
		parts = append(parts, list.verb+"="+cmp.Or(strings.Join(*list.prefixes, ","), anyAccount))
	}
	return strings.Join(parts, " ")
}

// printScope states what a limited credential may do, including what stays unlimited.
func printScope(output io.Writer, grant *config.Grant) {
	if !grant.IsLimited() {
		return
	}
	for _, list := range getPrefixLists(&grant.Scope) {
		if *list.prefixes == nil {
			fmt.Fprintf(output, "Its %ss are NOT limited to any accounts.\n", list.verb)
		} else {
			fmt.Fprintf(output, "Its %ss are limited to account IDs that start with one of %q.\n", list.verb, *list.prefixes)
		}
	}
	if deniedRoles := slices.DeleteFunc(slices.Clone(grant.Roles), grant.CanUseRole); len(deniedRoles) > 0 {
		fmt.Fprintf(output, "With these prefixes, the calls of the roles %v that cover the whole ledger are denied.\n", deniedRoles)
	}
	fmt.Fprintln(output, "Finish any upgrade first: a gateway of a release without prefixes refuses every call once it has this credentials.json.")
}
