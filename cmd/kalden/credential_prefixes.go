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

// prefixList is one list of a config.Scope, and the verb that it limits.
type prefixList struct {
	verb     string
	prefixes *[]string
}

func getPrefixLists(scope *config.Scope) []prefixList {
	return []prefixList{{"debit", &scope.DebitPrefixes}, {"credit", &scope.CreditPrefixes}, {"read", &scope.ReadPrefixes}}
}

// addPrefixFlags adds a flag for each list of a scope, and returns the function that replaces the lists whose flags are given.
func addPrefixFlags(command *cobra.Command) func(*config.Scope) {
	valuesByVerb := map[string]*[]string{}
	for _, list := range getPrefixLists(&config.Scope{}) {
		valuesByVerb[list.verb] = command.Flags().StringSlice(list.verb+"-prefixes", nil,
			"comma-separated prefixes of the account IDs that the credential may "+list.verb+" (without any: every account)")
	}
	return func(scope *config.Scope) {
		for _, list := range getPrefixLists(scope) {
			if command.Flags().Changed(list.verb + "-prefixes") {
				*list.prefixes = []string{} // Validation refuses an empty value, which nil would turn into no limit.
			}
			for _, prefix := range *valuesByVerb[list.verb] {
				*list.prefixes = append(*list.prefixes, strings.TrimSpace(prefix))
			}
		}
	}
}

// formatScope returns a table cell such as "debit=cards: read=cards:,fees:".
func formatScope(scope *config.Scope) string {
	var parts []string
	for _, list := range getPrefixLists(scope) {
		if *list.prefixes != nil {
			parts = append(parts, list.verb+"="+strings.Join(*list.prefixes, ","))
		}
	}
	return cmp.Or(strings.Join(parts, " "), "-")
}

// printScope states what a limited credential may do, including what an omitted flag leaves unlimited.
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
