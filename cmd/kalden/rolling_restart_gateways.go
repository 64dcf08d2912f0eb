package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/wait"
)

func isGatewayReady(gateway *kaldenv1.GatewayInfo) bool {
	return gateway.GetIsLive() && gateway.StartTime != 0 && gateway.Problem == ""
}

// waitForGateways returns the first complete list of gateways that check accepts.
func (r *rollingRestart) waitForGateways(ctx context.Context, description string, check func([]*kaldenv1.GatewayInfo) error) (gateways []*kaldenv1.GatewayInfo, err error) {
	err = r.waitUntil(ctx, r.waitTimeout, description, func(ctx context.Context) error {
		listed, err := r.admin.ListGateways(ctx, &kaldenv1.ListGatewaysRequest{})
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

func (r *rollingRestart) listGateways(ctx context.Context) ([]*kaldenv1.GatewayInfo, error) {
	return r.waitForGateways(ctx, "the list of gateways", func([]*kaldenv1.GatewayInfo) error { return nil })
}

// checkGatewayRedundancy protects the last running one of several gateways, unless the operator has named it.
func (r *rollingRestart) checkGatewayRedundancy(ctx context.Context) error {
	listed, err := r.admin.ListGateways(ctx, &kaldenv1.ListGatewaysRequest{})
	var downNames []string
	for _, gateway := range listed.GetGateways() {
		if !gateway.IsLive {
			downNames = append(downNames, gateway.Name)
		}
	}
	if !r.isSelected && len(downNames) > 0 && len(downNames) == len(listed.Gateways)-1 {
		return fmt.Errorf("transfers would stop with the only running gateway: start or replace the gateways %q, or name the processes to restart", downNames)
	}
	return err
}

// restartGateways leaves pending the gateways that are down.
func (r *rollingRestart) restartGateways(ctx context.Context) error {
	for _, name := range slices.Clone(r.pendingGateways) {
		if !wait.Sleep(ctx, time.Until(r.gatewayReadyTime.Add(r.gatewayPause))) {
			return ctx.Err()
		}
		if err := r.restartGateway(ctx, name); err != nil {
			return fmt.Errorf("restart %s: %w", name, err)
		}
	}
	return nil
}

func (r *rollingRestart) restartGateway(ctx context.Context, name string) error {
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
		others := slices.DeleteFunc(slices.Clone(gateways), func(other *kaldenv1.GatewayInfo) bool { return other == own || r.isSelected && !other.IsLive })
		if isGatewayReady(own) && len(others) > 0 && !slices.ContainsFunc(others, isGatewayReady) {
			return fmt.Errorf("%s has is_live=%t problem=%q", others[0].Name, others[0].IsLive, others[0].Problem)
		}
		return nil
	})
	previous := findGateway(gateways)
	if err != nil || !previous.IsLive && !r.isSelected {
		return err
	}
	if err := r.runProgram(ctx, "gateway", name); err != nil {
		return err
	}
	_, err = r.waitForGateways(ctx, "readiness", func(gateways []*kaldenv1.GatewayInfo) error {
		if current := findGateway(gateways); !isGatewayReady(current) || current.StartTime == previous.StartTime {
			return fmt.Errorf("gateway has is_live=%t problem=%q start_time=%d", current.IsLive, current.Problem, current.StartTime)
		}
		return nil
	})
	if r.gatewayReadyTime = time.Now(); err == nil {
		r.recordRestart(&r.pendingGateways, name)
	}
	return err
}
