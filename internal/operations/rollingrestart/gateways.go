package rollingrestart

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
)

type gatewayRestarter struct {
	*run
	pendingNames []string
	// readyTime is when the gateway that was restarted last became ready.
	readyTime time.Time
}

func isGatewayReady(gateway *kaldenv1.GatewayInfo) bool {
	return gateway.GetIsLive() && gateway.StartTime != 0 && gateway.Problem == ""
}

// waitForGateways returns the first complete list of gateways that check accepts.
func (r *gatewayRestarter) waitForGateways(ctx context.Context, description string, check func([]*kaldenv1.GatewayInfo) error) (gateways []*kaldenv1.GatewayInfo, err error) {
	err = r.waitUntil(ctx, r.WaitTimeout, description, func(ctx context.Context) error {
		listed, err := r.Admin.ListGateways(ctx, &kaldenv1.ListGatewaysRequest{})
		if err != nil {
			return err
		}
		if gateways = listed.Gateways; listed.IsPartial {
			return errors.New("placement has just elected a leader")
		}
		return check(gateways)
	})
	return gateways, err
}

// loadGateways sets readyTime, and returns the names of all gateways.
func (r *gatewayRestarter) loadGateways(ctx context.Context) (names []string, _ error) {
	gateways, err := r.waitForGateways(ctx, "the list of gateways", func([]*kaldenv1.GatewayInfo) error { return nil })
	for _, gateway := range gateways {
		names = append(names, gateway.Name)
		// An earlier command may just have restarted it. Its clock may be ahead.
		if startTime := time.Unix(0, min(int64(gateway.StartTime), time.Now().UnixNano())); startTime.After(r.readyTime) {
			r.readyTime = startTime
		}
	}
	return names, err
}

// checkRedundancy protects the last running one of several gateways, unless the operator has named it.
func (r *gatewayRestarter) checkRedundancy(ctx context.Context) error {
	listed, err := r.Admin.ListGateways(ctx, &kaldenv1.ListGatewaysRequest{})
	var downNames []string
	for _, gateway := range listed.GetGateways() {
		if !gateway.IsLive {
			downNames = append(downNames, gateway.Name)
		}
	}
	if !r.hasSelection() && len(downNames) > 0 && len(downNames) == len(listed.Gateways)-1 {
		return fmt.Errorf("transfers would stop with the only running gateway: start or replace the gateways %q, or name the processes to restart", downNames)
	}
	return err
}

// restartGateways leaves pending the gateways that are down.
func (r *gatewayRestarter) restartGateways(ctx context.Context) error {
	names := slices.Clone(r.pendingNames)
	if r.hasSelection() && len(names) > 1 {
		// A named gateway that is down restarts first, so that it serves while the others stop.
		gateways, err := r.waitForGateways(ctx, "the list of gateways", func([]*kaldenv1.GatewayInfo) error { return nil })
		if err != nil {
			return err
		}
		for _, gateway := range slices.Backward(gateways) {
			if index := slices.Index(names, gateway.Name); index >= 0 && !isGatewayReady(gateway) {
				names = slices.Insert(slices.Delete(names, index, index+1), 0, gateway.Name)
			}
		}
	}
	for _, name := range names {
		if !wait.Sleep(ctx, time.Until(r.readyTime.Add(r.GatewayPause))) {
			return ctx.Err()
		}
		if err := r.restartGateway(ctx, name); err != nil {
			return fmt.Errorf("restart %s: %w", name, err)
		}
	}
	return nil
}

func (r *gatewayRestarter) restartGateway(ctx context.Context, name string) error {
	findGateway := func(gateways []*kaldenv1.GatewayInfo) *kaldenv1.GatewayInfo {
		if index := slices.IndexFunc(gateways, func(gateway *kaldenv1.GatewayInfo) bool { return gateway.Name == name }); index >= 0 {
			return gateways[index]
		}
		return new(kaldenv1.GatewayInfo)
	}
	gateways, err := r.waitForGateways(ctx, "another ready gateway", func(gateways []*kaldenv1.GatewayInfo) error {
		own := findGateway(gateways)
		if own.IsLive && own.StartTime == 0 {
			return errors.New("the gateway is starting")
		}
		others := slices.DeleteFunc(slices.Clone(gateways), func(other *kaldenv1.GatewayInfo) bool { return other == own || r.hasSelection() && !other.IsLive })
		if isGatewayReady(own) && len(others) > 0 && !slices.ContainsFunc(others, isGatewayReady) {
			return fmt.Errorf("%s has is_live=%t problem=%q", others[0].Name, others[0].IsLive, others[0].Problem)
		}
		return nil
	})
	previous := findGateway(gateways)
	if err != nil || !previous.IsLive && !r.hasSelection() {
		return err
	}
	r.printRestart(name)
	if err := r.RestartProcess(ctx, "gateway", name); err != nil {
		return err
	}
	_, err = r.waitForGateways(ctx, "readiness", func(gateways []*kaldenv1.GatewayInfo) error {
		if current := findGateway(gateways); !isGatewayReady(current) || current.StartTime == previous.StartTime {
			return fmt.Errorf("gateway has is_live=%t problem=%q start_time=%d", current.IsLive, current.Problem, current.StartTime)
		}
		return nil
	})
	if r.readyTime = time.Now(); err == nil {
		r.recordRestart(&r.pendingNames, name)
	}
	return err
}
