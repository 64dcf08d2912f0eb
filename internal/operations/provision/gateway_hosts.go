package provision

import (
	"fmt"
	"slices"
	"strings"
)

// checkNewGatewayHosts refuses a host name with an underscore, for which Java's TLS verifies no certificate. An address of existing stays valid.
func checkNewGatewayHosts(added, existing []Member) error {
	for _, gateway := range added {
		host, _, _ := strings.Cut(gateway.Address, ":") // The zone of an IPv6 address may have one.
		if strings.Contains(host, "_") && !slices.ContainsFunc(existing, func(other Member) bool { return other.Address == gateway.Address }) {
			return fmt.Errorf("process %q: address=%q has an underscore, so Java clients could not connect; use a host name of letters, digits, hyphens and dots", gateway.Name, gateway.Address)
		}
	}
	return nil
}
