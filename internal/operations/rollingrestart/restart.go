// Package rollingrestart restarts the processes of a cluster without a failed transfer.
// Nodes restart first, in batches that take at most one voter from each range. Gateways follow one at a time.
package rollingrestart

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	// checkTimeout bounds one check of an awaited condition.
	checkTimeout = 10 * time.Second
	// redundancyTimeout bounds the first wait for a process whose absence nothing else can make up for.
	redundancyTimeout = 5 * time.Second
)

// Options configures RestartProcesses.
type Options struct {
	Admin kaldenv1.AdminClient
	// Names selects processes, which then restart also if they are down. If it is empty, all running ones restart.
	Names []string
	// RestartProcess ends a process of kind "node" or "gateway", and starts it again. It is called concurrently.
	RestartProcess func(ctx context.Context, kind, name string) error
	// BatchSize bounds the nodes that restart concurrently. Zero selects a tenth of the active nodes, rounded up.
	BatchSize int
	// WaitTimeout bounds each wait for the cluster. The progress of a repair renews it.
	WaitTimeout time.Duration
	// GatewayPause is the time from the readiness of a restarted gateway to the stop of the next.
	GatewayPause time.Duration
	// Progress receives messages for the operator.
	Progress io.Writer
}

// Result lists the processes that have restarted, and those that were skipped because they are down.
type Result struct {
	RestartedNames []string `json:"restarted"`
	SkippedNames   []string `json:"skipped"`
}

// run is the state that the restarts of nodes and of gateways share.
type run struct {
	Options
	processCount   int
	restartedNames []string
}

// RestartProcesses returns once the selected processes have restarted and serve again.
func RestartProcesses(ctx context.Context, options Options) (Result, error) {
	if options.WaitTimeout <= 0 || options.GatewayPause < 0 || options.BatchSize < 0 {
		return Result{}, fmt.Errorf("wait=%s must be positive, and gateway-pause=%s and batch-size=%d must not be negative",
			options.WaitTimeout, options.GatewayPause, options.BatchSize)
	}
	r := &run{Options: options}
	nodes, gateways := &nodeRestarter{run: r}, &gatewayRestarter{run: r}
	if err := r.selectProcesses(ctx, nodes, gateways); err != nil {
		return Result{}, err
	}
	err := nodes.restartNodes(ctx)
	if err == nil {
		err = gateways.restartGateways(ctx)
	}
	skippedNames := append(append([]string{}, nodes.pendingNames...), gateways.pendingNames...)
	if err != nil {
		return Result{}, fmt.Errorf("with %q not yet restarted: %w", skippedNames, err)
	}
	return Result{RestartedNames: r.restartedNames, SkippedNames: skippedNames}, nil
}

func (r *run) hasSelection() bool { return len(r.Names) > 0 }

// selectProcesses sets the pending names of nodes and gateways.
func (r *run) selectProcesses(ctx context.Context, nodes *nodeRestarter, gateways *gatewayRestarter) error {
	nodeNames, err := nodes.listNodeNames(ctx)
	if err != nil {
		return err
	}
	gatewayNames, err := gateways.loadGateways(ctx)
	if err != nil {
		return err
	}
	names := r.Names
	if !r.hasSelection() {
		names = slices.Concat(nodeNames, gatewayNames)
	}
	for index, name := range names {
		switch {
		case slices.Contains(names[:index], name):
		case slices.Contains(nodeNames, name):
			nodes.pendingNames = append(nodes.pendingNames, name)
		case slices.Contains(gatewayNames, name):
			gateways.pendingNames = append(gateways.pendingNames, name)
		default:
			return fmt.Errorf("name=%q is neither an active node nor a gateway of the cluster", name)
		}
	}
	r.processCount = len(nodes.pendingNames) + len(gateways.pendingNames)
	return r.waitUntil(ctx, min(r.WaitTimeout, redundancyTimeout), "enough live processes", func(ctx context.Context) error {
		return errors.Join(nodes.checkRedundancy(ctx), gateways.checkRedundancy(ctx))
	})
}

func (r *run) printRestart(names ...string) {
	fmt.Fprintf(r.Progress, "Restarting %s (%d of %d)\n", strings.Join(names, ", "), len(r.restartedNames)+len(names), r.processCount)
}

// recordRestart moves name from pendingNames to the restarted ones.
func (r *run) recordRestart(pendingNames *[]string, name string) {
	index := slices.Index(*pendingNames, name)
	*pendingNames, r.restartedNames = slices.Delete(*pendingNames, index, index+1), append(r.restartedNames, name)
}

func (r *run) waitUntil(ctx context.Context, timeout time.Duration, description string, check func(context.Context) error) error {
	err := wait.PollUntilSuccess(ctx, pollInterval, timeout, func() error {
		ctx, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		return check(ctx)
	})
	if err != nil {
		return fmt.Errorf("wait up to %s for %s: %w", timeout, description, err)
	}
	return nil
}
