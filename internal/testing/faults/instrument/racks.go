package instrument

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kalden/kalden/internal/network/relay"
	"github.com/kalden/kalden/internal/operations/provision"
)

// RackDelay delays the connections between processes of different racks, as a distance between sites does.
type RackDelay struct {
	layout    provision.Layout
	roundTrip time.Duration
	sources   sourceFinder
	// racks has the rack of each node and gateway, by its name and by its address.
	racks map[string]string
}

// NewRackDelay returns the RackDelay of the local cluster in layout. A roundTrip of zero needs no layout.
func NewRackDelay(layout provision.Layout, roundTrip time.Duration) *RackDelay {
	d := &RackDelay{layout: layout, roundTrip: roundTrip, racks: map[string]string{}}
	d.sources.listProcesses = d.readProcesses
	return d
}

// findDelay returns the delay of each direction of connection.
func (d *RackDelay) findDelay(connection relay.Connection) (time.Duration, error) {
	if d.roundTrip == 0 {
		return 0, nil
	}
	source, err := d.sources.findSource(connection)
	if from, to := d.racks[source], d.racks[connection.ListenAddress]; from == "" || to == "" || from == to {
		return 0, err
	}
	return d.roundTrip / 2, nil
}

// readProcesses updates racks. It recognizes a process by its configuration file, because a user may have restarted it.
// The child that package fastexit starts has the same arguments, so a name can occur twice.
func (d *RackDelay) readProcesses() (map[int]string, error) {
	topology, topologyErr := d.layout.ReadTopology()
	processes, listErr := procfs.AllProcs()
	namesByFile, names := map[string]string{}, map[int]string{}
	for index, member := range slices.Concat(topology.Nodes, topology.Gateways) {
		directory := d.layout.GetNodeDirectory(member.Name)
		if index >= len(topology.Nodes) {
			directory = d.layout.GetGatewayDirectory(member.Name)
		}
		d.racks[member.Name], d.racks[member.Address], namesByFile[provision.GetConfigFile(directory)] = member.Rack, member.Rack, member.Name
	}
	for _, process := range processes {
		arguments, _ := process.CmdLine() // A process that has exited has no connections.
		for _, argument := range arguments {
			if name := namesByFile[argument]; name != "" {
				names[process.PID] = name
			}
		}
	}
	return names, errors.Join(topologyErr, listErr)
}
