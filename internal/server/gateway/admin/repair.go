package admin

import (
	"fmt"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
)

// maxRepairEndAgeMs is how long the diagnosis announces the end of a repair.
const maxRepairEndAgeMs = 10 * 60_000

func buildRepairStatus(repair *placement.RepairStatus) *kaldenv1.RepairStatus {
	if repair == nil {
		return nil
	}
	return &kaldenv1.RepairStatus{
		IsRunning: repair.IsRunning, DurationMs: convertToMilliseconds(repair.Duration), EndAgeMs: convertToMilliseconds(repair.EndAge),
		CompletedMoveCount: uint32(repair.CompletedMoveCount),
	}
}

func (d *diagnosis) checkRepair() {
	repair := d.status.Repair
	if repair == nil || d.status.IsPartial || repair.EndAgeMs > maxRepairEndAgeMs {
		return
	}
	moves := formatCount(repair.CompletedMoveCount, "range move")
	if repair.IsRunning {
		d.addProblem("repair_running", notice, fmt.Sprintf("A repair started %s ago, and has completed %s.", formatAge(repair.DurationMs), moves),
			"Wait for its end. Placement is rebuilding replicas, and the nodes' logs name each range.")
		return
	}
	// A repair also ends if no node can take a replica, or if a range has lost its majority.
	action := "Every range has all its replicas, so there is nothing to do."
	if d.status.UnderReplicatedRangeCount > 0 {
		action = "Some ranges are under-replicated now. See the other problems."
	}
	d.addProblem("repair_ended", notice, fmt.Sprintf("A repair ended %s ago, after %s and %s.", formatAge(repair.EndAgeMs), formatAge(repair.DurationMs), moves), action)
}
