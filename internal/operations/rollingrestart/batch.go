package rollingrestart

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func listNames(nodes []*kaldenv1.NodeInfo) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

// restartBatch restarts live nodes, or one that is down. It skips a node that fails during its drain.
func (r *run) restartBatch(ctx context.Context, nodes []*kaldenv1.NodeInfo) (restartedNames []string, err error) {
	names := listNames(nodes)
	if nodes[0].IsLive {
		if nodes, err = r.drainNodes(ctx, names); err == nil && len(nodes) > 0 {
			restartedNames, err = r.replaceProcesses(ctx, nodes)
		}
		// A node that stayed drained would count as stopped, so it returns to service after a failure too.
		err = errors.Join(err, r.waitUntil(context.WithoutCancel(ctx), checkTimeout, "the undrain", func(ctx context.Context) error { return r.undrainNodes(ctx, names) }))
	} else {
		restartedNames, err = r.replaceProcesses(ctx, nodes)
	}
	if err != nil {
		err = fmt.Errorf("restart %s: %w", strings.Join(names, ", "), err)
	}
	return restartedNames, err
}

// drainNodes returns those of the named nodes that are still live once they can stop.
func (r *run) drainNodes(ctx context.Context, names []string) ([]*kaldenv1.NodeInfo, error) {
	err := r.waitUntil(ctx, r.WaitTimeout, "the start of the drain", func(ctx context.Context) error {
		_, err := r.Admin.DrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: names})
		return err
	})
	if err != nil {
		return nil, err
	}
	drained, err := r.waitForNodes(ctx, names, "the drain", func(node *kaldenv1.NodeInfo) bool { return node.State == "drained" || !node.IsLive })
	drained = slices.DeleteFunc(drained, func(node *kaldenv1.NodeInfo) bool { return !node.IsLive })
	if err != nil || len(drained) == 0 {
		return nil, err
	}
	// Another node may have failed during the drain.
	return drained, r.waitUntil(ctx, r.WaitTimeout, "full replication", func(ctx context.Context) error { return r.checkStop(ctx, listNames(drained)...) })
}

// checkStop fails unless every range keeps its majority without the named nodes.
func (r *run) checkStop(ctx context.Context, names ...string) error {
	verdict, err := r.Admin.DrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: names, DryRun: true})
	if err == nil && verdict.Refusal != "" {
		return errors.New(verdict.Refusal)
	}
	return err
}

// replaceProcesses returns the names of the nodes whose new process has reported. One failure interrupts no other restart.
func (r *run) replaceProcesses(ctx context.Context, nodes []*kaldenv1.NodeInfo) ([]string, error) {
	r.printRestart(listNames(nodes)...)
	restartErrors := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { restartErrors[index] = r.RestartProcess(ctx, "node", node.Name) })
	}
	group.Wait()
	var names []string
	oldStartTimes := make(map[string]uint64)
	for index, node := range nodes {
		if restartErrors[index] == nil {
			names, oldStartTimes[node.Name] = append(names, node.Name), node.StartTime
		}
	}
	restarted, err := r.waitForNodes(ctx, names, "a report of the new process", func(node *kaldenv1.NodeInfo) bool {
		return node.IsLive && node.StartTime != oldStartTimes[node.Name]
	})
	return listNames(restarted), errors.Join(append(restartErrors, err)...)
}

// undrainNodes leaves a decommissioning in force that an operator has started during the restart.
func (r *run) undrainNodes(ctx context.Context, names []string) error {
	listed, err := r.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	nodes := slices.DeleteFunc(listed.GetNodes(), func(node *kaldenv1.NodeInfo) bool {
		return !slices.Contains(names, node.Name) || node.State == "decommissioning" || node.State == "decommissioned"
	})
	if len(nodes) > 0 {
		_, err = r.Admin.UndrainNodes(ctx, &kaldenv1.ChangeNodesRequest{Names: listNames(nodes)})
	}
	return err
}

// waitForNodes waits until all named nodes meet condition. It returns those that do, also with an error.
func (r *run) waitForNodes(ctx context.Context, names []string, description string, condition func(*kaldenv1.NodeInfo) bool) (nodes []*kaldenv1.NodeInfo, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	err = r.waitUntil(ctx, r.WaitTimeout, description, func(ctx context.Context) error {
		listed, err := r.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
		if err != nil {
			return err
		}
		nodes = nil
		for _, name := range names {
			index := slices.IndexFunc(listed.Nodes, func(node *kaldenv1.NodeInfo) bool { return node.Name == name })
			if index < 0 {
				err = fmt.Errorf("node %s is not registered", name)
			} else if node := listed.Nodes[index]; condition(node) {
				nodes = append(nodes, node)
			} else {
				err = fmt.Errorf("node %s has is_live=%t state=%q leader_count=%d start_time=%d", name, node.IsLive, node.State, node.LeaderCount, node.StartTime)
			}
		}
		return err
	})
	return nodes, err
}
