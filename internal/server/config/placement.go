package config

import (
	"errors"
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Duration is a time.Duration that files spell as text, such as "5m".
type Duration time.Duration

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	*d = Duration(duration)
	return err
}

// Placement is the file form of placement.Settings. A zero field selects its default.
type Placement struct {
	ReplaceAfter       Duration `json:"replace_after,omitempty"`
	ReplaceRackAfter   Duration `json:"replace_rack_after,omitempty"`
	MaxRangeMiB        uint64   `json:"max_range_mib,omitempty"`
	SplitOperationRate float64  `json:"split_operation_rate,omitempty"`
	MovesPerNode       int      `json:"moves_per_node,omitempty"`
	MinHotCopysets     int      `json:"min_hot_copysets,omitempty"`
	NodeOperationRate  float64  `json:"node_operation_rate,omitempty"`
	ShrinkAfter        Duration `json:"shrink_after,omitempty"`
	HotVoterCount      int      `json:"hot_voter_count,omitempty"`
	PreferredRacks     []string `json:"preferred_racks,omitempty"`
}

// GetSettings converts the file form.
func (p Placement) GetSettings() placement.Settings {
	return placement.Settings{
		ReplaceAfter:       time.Duration(p.ReplaceAfter),
		ReplaceRackAfter:   time.Duration(p.ReplaceRackAfter),
		MaxRangeBytes:      p.MaxRangeMiB << 20,
		SplitOperationRate: p.SplitOperationRate,
		MovesPerNode:       p.MovesPerNode,
		MinHotCopysets:     p.MinHotCopysets,
		NodeOperationRate:  p.NodeOperationRate,
		ShrinkAfter:        time.Duration(p.ShrinkAfter),
		HotVoterCount:      p.HotVoterCount,
		PreferredRacks:     p.PreferredRacks,
	}
}

func (p Placement) validateFields() error {
	var voterCountErr error
	if p.HotVoterCount != 0 && p.HotVoterCount != quorum.MinVoterCount && p.HotVoterCount != quorum.MaxVoterCount {
		voterCountErr = fmt.Errorf("placement.hot_voter_count=%d must be %d or %d", p.HotVoterCount, quorum.MinVoterCount, quorum.MaxVoterCount)
	}
	racksErr := placement.ValidatePreferredRacks("placement.preferred_racks", p.PreferredRacks)
	for index, rack := range p.PreferredRacks {
		racksErr = errors.Join(racksErr, ValidateName(fmt.Sprintf("placement.preferred_racks[%d]", index), rack))
	}
	return errors.Join(
		voterCountErr, racksErr,
		validateMinimum("placement.replace_after", time.Duration(p.ReplaceAfter), 0),
		validateMinimum("placement.replace_rack_after", time.Duration(p.ReplaceRackAfter), 0),
		validateMiB("placement.max_range_mib", p.MaxRangeMiB),
		validateMinimum("placement.split_operation_rate", p.SplitOperationRate, 0),
		validateMinimum("placement.moves_per_node", p.MovesPerNode, 0),
		validateMinimum("placement.min_hot_copysets", p.MinHotCopysets, 0),
		validateMinimum("placement.node_operation_rate", p.NodeOperationRate, 0),
		validateMinimum("placement.shrink_after", time.Duration(p.ShrinkAfter), 0),
	)
}
