package config

import (
	"errors"
	"time"

	"github.com/kalden/kalden/internal/kv/archive"
)

// Archive is the file form of archive.Settings. A zero field selects its default.
type Archive struct {
	PeriodMiB      uint64   `json:"period_mib,omitempty"`
	PeriodDuration Duration `json:"period_duration,omitempty"`
	PurgeDelay     Duration `json:"purge_delay,omitempty"`
}

// GetSettings converts the file form.
func (a Archive) GetSettings() archive.Settings {
	return archive.Settings{PeriodBytes: a.PeriodMiB << 20, PeriodDuration: time.Duration(a.PeriodDuration), PurgeDelay: time.Duration(a.PurgeDelay)}
}

func (a Archive) validateFields() error {
	return errors.Join(
		validateMiB("archive.period_mib", a.PeriodMiB),
		validateMinimum("archive.period_duration", time.Duration(a.PeriodDuration), 0),
		validateMinimum("archive.purge_delay", time.Duration(a.PurgeDelay), 0),
	)
}
