package placement

import "time"

// RepairStatus describes the running or latest repair of a leader's term.
type RepairStatus struct {
	IsRunning bool `json:"is_running,omitempty"`
	// Duration runs from its start to its end, or to now. EndAge is the time since its end.
	Duration           time.Duration `json:"duration"`
	EndAge             time.Duration `json:"end_age,omitempty"`
	CompletedMoveCount int           `json:"completed_move_count"`
}

// repairProgress covers consecutive scheduler runs in which a repair was running or waiting.
// Its times are on the scale of Host.GetTime.
type repairProgress struct {
	isRunning          bool
	startTime, endTime time.Duration
	completedMoveCount int
}

// trackRepair records and logs the start and the end of a repair.
func (l *leader) trackRepair(isRepairing bool) {
	switch now, wasRepairing := l.host.GetTime(), l.repair != nil && l.repair.isRunning; {
	case isRepairing && !wasRepairing:
		l.repair = &repairProgress{isRunning: true, startTime: now}
		l.logger.Info("repair started")
	case !isRepairing && wasRepairing:
		l.repair.isRunning, l.repair.endTime = false, now
		l.logger.Info("repair ended", "duration", now-l.repair.startTime, "completed_move_count", l.repair.completedMoveCount)
	}
}

func (l *leader) countRepairMove(completed *move) {
	if completed.reason == reasonRepair && l.repair != nil && l.repair.isRunning {
		l.repair.completedMoveCount++
	}
}

// getRepairStatus returns nil if the term has had no repair.
func (l *leader) getRepairStatus() *RepairStatus {
	if l.repair == nil {
		return nil
	}
	now, endTime := l.host.GetTime(), l.repair.endTime
	if l.repair.isRunning {
		endTime = now
	}
	return &RepairStatus{IsRunning: l.repair.isRunning, Duration: endTime - l.repair.startTime, EndAge: now - endTime, CompletedMoveCount: l.repair.completedMoveCount}
}
