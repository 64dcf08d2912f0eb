package devcluster

import (
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"github.com/kalden/kalden/internal/operations/provision"
)

const (
	// maxRoundTrip bounds Options.RoundTrip. A transfer takes several, and calls time out after 5 s by default.
	maxRoundTrip = 200 * time.Millisecond
	// roundTripPerScale is the longest round trip for each unit of TimeoutScale.
	roundTripPerScale = 20 * time.Millisecond
)

// resolveRelay decides whether members are reached through a relay, which listens at their Address
// while they listen at their ListenAddress. existing is empty for a new cluster.
func (c *Cluster) resolveRelay(existing provision.Topology) error {
	roundTrip := c.options.RoundTrip
	if roundTrip < 0 || roundTrip > maxRoundTrip {
		return fmt.Errorf("round trip=%s must be from 0 to %s", roundTrip, maxRoundTrip)
	}
	if rackRoundTrip := c.options.RackRoundTrip; rackRoundTrip < 0 || rackRoundTrip > maxRoundTrip-roundTrip {
		return fmt.Errorf("rack round trip=%s must be from 0 to %s", rackRoundTrip, maxRoundTrip-roundTrip)
	} else if rackRoundTrip > 0 && runtime.GOOS != "linux" {
		return fmt.Errorf("rack round trip=%s needs Linux", rackRoundTrip)
	}
	roundTrip += c.options.RackRoundTrip
	if c.isRelayed = roundTrip > 0 || c.options.IsInstrumented; len(existing.Nodes) == 0 {
		return nil
	}
	if c.isRelayed = existing.Nodes[0].ListenAddress != ""; roundTrip > 0 && !c.isRelayed {
		return fmt.Errorf("round trip=%s: directory=%q was created without one, so use a new directory", roundTrip, c.layout)
	}
	return nil
}

// addRelay adds, without starting it, one process that delays all connections to members.
func (c *Cluster) addRelay(members []provision.Member) {
	if !c.isRelayed || len(members) == 0 {
		return
	}
	command := []string{c.options.Binary, "relay", "--round-trip", c.options.RoundTrip.String()}
	if faultsFile := c.GetFaultsFile(); faultsFile != "" {
		command = append(command, "--faults-file", faultsFile)
	}
	if c.options.RackRoundTrip > 0 {
		command = append(command, "--rack-round-trip", c.options.RackRoundTrip.String(), "--directory", string(c.layout))
	}
	for _, member := range members {
		command = append(command, member.Address+"="+member.ListenAddress)
	}
	c.relays = append(c.relays, &Process{Name: "relay", Command: command, LogFile: filepath.Join(string(c.layout), "relay.log"), onExit: c.options.OnExit})
}

// startRelays starts the relays that have not run yet.
func (c *Cluster) startRelays() error {
	for _, relay := range c.relays {
		if relay.GetPID() == 0 {
			if err := relay.Start(); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetRoundTrip returns the delay that the cluster adds to each round trip.
func (c *Cluster) GetRoundTrip() time.Duration { return c.options.RoundTrip }

// GetRackRoundTrip returns the further delay between racks.
func (c *Cluster) GetRackRoundTrip() time.Duration { return c.options.RackRoundTrip }

// GetFaultsFile returns the path of the instrument.State of an instrumented cluster, and otherwise "".
func (c *Cluster) GetFaultsFile() string {
	if !c.options.IsInstrumented {
		return ""
	}
	return filepath.Join(string(c.layout), "faults.json")
}
