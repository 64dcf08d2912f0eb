package oracle

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Processes that have one machine name in common share a clock. The host of a process's address is such a name. So are
// its aliases, which it sends with each reading, because one server can have several addresses.

// getMachineName returns the host of address, whose processes share a clock. A loopback address names no machine.
func getMachineName(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil && !isLoopbackAddress(address) {
		return host
	}
	return address
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// FormatMachineAliases returns the aliases of the process at address, separated by spaces: the configured machine and the
// boot ID of its kernel. Either may be empty.
func FormatMachineAliases(address, machine, bootID string) string {
	if isLoopbackAddress(address) {
		return machine
	}
	return strings.TrimSpace(machine + " " + bootID)
}

// machineReading is the wall time that a process has read.
type machineReading struct {
	address, aliases string
	wallTime         int64
	isVoter          bool
}

// keepFirstPerMachine returns the first of the readings of each machine.
func keepFirstPerMachine(readings []machineReading) (firstReadings []machineReading) {
	firstIndexes := map[string]int{}
	for index, reading := range readings {
		names, mergedIndexes := append(strings.Fields(reading.aliases), getMachineName(reading.address)), []int{index}
		for _, name := range names {
			if firstIndex, found := firstIndexes[name]; found {
				mergedIndexes = append(mergedIndexes, firstIndex)
			} else {
				firstIndexes[name] = index
			}
		}
		for name, firstIndex := range firstIndexes {
			if slices.Contains(mergedIndexes, firstIndex) {
				firstIndexes[name] = slices.Min(mergedIndexes)
			}
		}
	}
	for _, index := range slices.Compact(slices.Sorted(maps.Values(firstIndexes))) {
		firstReadings = append(firstReadings, readings[index])
	}
	return firstReadings
}
