package provision

import (
	"cmp"
	"net"
	"slices"
	"strconv"
)

// InheritFields fills the empty optional fields of further members with what all existing members of
// their kind have in common: the hosts of gateways, and the pattern of each further address.
func (t *Topology) InheritFields(nodes, gateways []Member) {
	for index := range nodes {
		t.inheritAddresses(&nodes[index], t.Nodes)
	}
	for index := range gateways {
		gateway := &gateways[index]
		t.inheritAddresses(gateway, t.Gateways)
		if gateway.Hosts == nil && len(t.Gateways) > 0 {
			gateway.Hosts = slices.DeleteFunc(slices.Clone(t.Gateways[0].Hosts), func(host string) bool {
				return slices.ContainsFunc(t.Gateways, func(other Member) bool { return !slices.Contains(other.Hosts, host) })
			})
		}
	}
}

func (m *Member) listFurtherAddresses() []*string {
	return []*string{&m.ListenAddress, &m.MonitoringAddress, &m.GRPCListenAddress}
}

func (t *Topology) inheritAddresses(member *Member, models []Member) {
	for index, field := range member.listFurtherAddresses() {
		// The port keeps its distance from that of the address, or else its number.
		for _, keepsDistance := range []bool{true, false} {
			var candidates []string
			for _, model := range models {
				candidates = append(candidates, translateAddress(*model.listFurtherAddresses()[index], model.Address, member.Address, keepsDistance))
			}
			if candidates = slices.Compact(candidates); len(candidates) == 1 && !t.isPortTaken(member.Address, candidates[0]) {
				*field = cmp.Or(*field, candidates[0])
			}
		}
	}
}

// isPortTaken reports whether a member on the host of address uses the port of further.
func (t *Topology) isPortTaken(address, further string) bool {
	host, _ := splitAddress(address)
	_, port := splitAddress(further)
	return slices.ContainsFunc(slices.Concat(t.Nodes, t.Gateways), func(other Member) bool {
		otherHost, _ := splitAddress(other.Address)
		return otherHost == host && slices.ContainsFunc(append(other.listFurtherAddresses(), &other.Address), func(used *string) bool {
			_, usedPort := splitAddress(*used)
			return usedPort == port
		})
	})
}

// translateAddress returns the counterpart, for a process at newAddress, of a further address of the process at
// oldAddress. It returns "" if further is empty, or on an interface that only the old server has.
func translateAddress(further, oldAddress, newAddress string, keepsDistance bool) string {
	host, port := splitAddress(further)
	oldHost, oldPort := splitAddress(oldAddress)
	newHost, newPort := splitAddress(newAddress)
	if keepsDistance {
		port += newPort - oldPort
	}
	switch ip := net.ParseIP(host); {
	case further == "" || port < 1 || port > 65535:
		return ""
	case host == oldHost:
		host = newHost
	case host != "" && host != "localhost" && !ip.IsUnspecified() && !ip.IsLoopback() && oldHost != newHost:
		return ""
	}
	return net.JoinHostPort(host, strconv.Itoa(port))
}

// splitAddress returns zero values for a malformed address, which validation reports.
func splitAddress(address string) (host string, port int) {
	host, portText, _ := net.SplitHostPort(address)
	port, _ = strconv.Atoi(portText)
	return host, port
}

// MoveTo returns the member at another address. Its further addresses keep their ports, except for one that had the old address's.
func (m Member) MoveTo(address string) Member {
	_, oldPort := splitAddress(m.Address)
	for _, field := range m.listFurtherAddresses() {
		_, port := splitAddress(*field)
		*field = translateAddress(*field, m.Address, address, port == oldPort)
	}
	m.Address = address
	return m
}

// FindMember returns the node or gateway with name.
func (t *Topology) FindMember(name string) (member Member, isFound bool) {
	members := slices.Concat(t.Nodes, t.Gateways)
	if index := slices.IndexFunc(members, func(member Member) bool { return member.Name == name }); index >= 0 {
		return members[index], true
	}
	return Member{}, false
}
