package provision

import (
	"cmp"
	"math"
	"net"
	"strconv"
)

// grpcPortOffset avoids the consecutive ports of other processes on the same server.
const grpcPortOffset = 1000

// getGRPCListenAddress defaults to the API's port plus grpcPortOffset. A gateway that is reached over loopback
// has no default, because its machine may hold any number of clusters.
func (m Member) getGRPCListenAddress() string {
	reachedHost, _, _ := net.SplitHostPort(m.Address)
	host, portText, _ := net.SplitHostPort(cmp.Or(m.ListenAddress, m.Address))
	port, err := strconv.Atoi(portText) // Validation reports a malformed address.
	if m.GRPCListenAddress != "" || reachedHost == "localhost" || net.ParseIP(reachedHost).IsLoopback() || err != nil || port+grpcPortOffset > math.MaxUint16 {
		return m.GRPCListenAddress
	}
	return net.JoinHostPort(host, strconv.Itoa(port+grpcPortOffset))
}
