package backupformat

import "time"

// MaxUnconfirmedLead is the largest lead of the ledger's time that is accepted from the writer's clock alone.
const MaxUnconfirmedLead = 5 * time.Second

// ClockSample relates the ledger's time to the writer's clock, which was read first.
type ClockSample struct {
	Timestamp uint64    `json:"timestamp,string"`
	WallTime  time.Time `json:"wall_time"`
	// CallDuration is how long after WallTime the writer received Timestamp, rounded to seconds. Earlier writers set none.
	CallDuration time.Duration `json:"call_duration_ns,omitempty"`
}

// ConvertTimestamp returns the time of a timestamp of the ledger.
func ConvertTimestamp(timestamp uint64) time.Time { return time.Unix(0, int64(timestamp)) }

// FormatTime returns value in the format of --start-time.
func FormatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }

// GetLead returns how far the ledger's time seemed ahead of the writer's clock, or zero.
func (c ClockSample) GetLead() time.Duration {
	return max(ConvertTimestamp(c.Timestamp).Sub(c.WallTime), 0)
}

// IsDelayed reports whether the delay of the call may have added more than MaxUnconfirmedLead to the lead.
func (c ClockSample) IsDelayed() bool { return min(c.CallDuration, c.GetLead()) > MaxUnconfirmedLead }
