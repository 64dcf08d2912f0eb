package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/objectstore"
)

const (
	// startMargin exceeds the second by which an oracle's timestamps can lead its clock after a failover.
	startMargin = 2 * time.Second
	// maxUnconfirmedAge is the largest age of a backup that is accepted from the restoring machine's clock alone.
	maxUnconfirmedAge = 24 * time.Hour
	// maxStartTimeLead is how far an operator's start time may be ahead of all clocks. With startMargin, it is below
	// the 10 s by which a timestamp may differ from true time.
	maxStartTimeLead = 5 * time.Second
)

// computeStartTime returns a time above every timestamp that the old cluster has issued until now.
//
// Transfers never wait for a backup, so the old cluster may have run for any time after the sample. Its time
// keeps its lead over real time, or reduces it. A sample of format 1 is zero, and shows no lead.
func computeStartTime(sample backupformat.ClockSample, now time.Time) time.Time {
	if sample.Timestamp == 0 {
		return now.Add(startMargin)
	}
	return sample.WallTime.Add(max(now.Sub(sample.WallTime), 0) + sample.GetLead() + startMargin)
}

// checkStartTime is checkClocks for a backup whose clock sample may be forged: by the writer or, unless it is attested, by anyone.
func (s *source) checkStartTime(startTime, now time.Time) (time.Time, error) {
	if startTime.IsZero() && s.attested.Manifest.ClockDigest != "" && !s.manifest.Clock.IsAttestedBy(s.attested.Manifest) {
		return time.Time{}, fmt.Errorf("the clock sample of the manifest does not have the attested digest=%s, so the lead of the old ledger's time is unknown: "+
			"a process of an earlier release took part in the last round, or someone has edited the sample; give --start-time a time after the old cluster's last timestamp",
			s.attested.Manifest.ClockDigest)
	}
	startTime, err := checkClocks(&s.manifest, startTime, now)
	if err != nil || !s.report.IsAttested {
		return startTime, err
	}
	clock, attestedTimestamp := s.manifest.Clock, max(s.attested.Timestamp, s.attested.Unsealed.Timestamp)
	knownTimestamp := max(attestedTimestamp, uint64(max(now.UnixNano(), 0)))
	if startTime.After(backupformat.ConvertTimestamp(knownTimestamp)) {
		knownTimestamp = uint64(startTime.UnixNano())
	}
	// The start exceeds the sampled timestamp by the age of the sample, which only the writer vouches for. The signed lead bounds that age.
	signedLead := backupformat.ConvertTimestamp(attestedTimestamp).Sub(now)
	isLeadConfirmed := clock.IsAttestedBy(s.attested.Manifest) && signedLead >= startMargin && now.Sub(clock.WallTime) <= min(signedLead, maxUnconfirmedAge)
	switch {
	case clock.Timestamp > knownTimestamp+uint64(backupformat.MaxUnconfirmedLead):
		err = fmt.Errorf("the manifest has clock.timestamp=%d (%s), more than %s after both its attestation and this machine's clock; "+
			"if the old ledger's time really was that far ahead, give --start-time a time after its last timestamp",
			clock.Timestamp, backupformat.FormatTime(backupformat.ConvertTimestamp(clock.Timestamp)), backupformat.MaxUnconfirmedLead)
	case startTime.IsZero() && max(clock.GetLead(), signedLead) > backupformat.MaxUnconfirmedLead && !isLeadConfirmed:
		err = fmt.Errorf("the manifest has clock.wall_time=%s, which would start the ledger at %s, but its attestation ends at %s and this machine's clock shows %s; "+
			"give --start-time a time after the old cluster's last timestamp",
			backupformat.FormatTime(clock.WallTime), backupformat.FormatTime(computeStartTime(clock, now)), backupformat.FormatTime(backupformat.ConvertTimestamp(attestedTimestamp)), backupformat.FormatTime(now))
	}
	return startTime, err
}

// checkClocks refuses a start that one wrong clock or a mistyped startTime could have put into the future,
// which nothing can undo. It returns the start time, or zero if computeStartTime applies.
func checkClocks(stored *backupformat.Manifest, startTime, now time.Time) (time.Time, error) {
	ledgerTime := backupformat.ConvertTimestamp(max(stored.Clock.Timestamp, stored.Timestamp))
	isOld := now.Sub(ledgerTime) > maxUnconfirmedAge
	// A large lead that is not also one over now may be a slow clock of the writer.
	isLeadUnconfirmed := stored.Clock.GetLead() > backupformat.MaxUnconfirmedLead && ledgerTime.Before(now.Add(startMargin))
	switch {
	case min(startTime.Sub(ledgerTime), startTime.Sub(computeStartTime(stored.Clock, now))) > maxStartTimeLead:
		return time.Time{}, fmt.Errorf("--start-time=%s is in the future, and would misdate all transfers until then: the backup ends at %s, and this machine's clock shows %s; "+
			"if that clock is behind, correct it",
			backupformat.FormatTime(startTime), backupformat.FormatTime(ledgerTime), backupformat.FormatTime(now))
	case !startTime.IsZero():
	case stored.Clock.IsDelayed():
		return time.Time{}, fmt.Errorf("the ledger's time seemed lead=%s ahead in the last round, but that call took duration=%s, so the old cluster's last timestamp is unknown; "+
			"give --start-time a time after it, such as this machine's %s if the ledger was not ahead",
			stored.Clock.GetLead().Round(time.Millisecond), stored.Clock.CallDuration.Round(time.Millisecond), backupformat.FormatTime(now.Add(startMargin)))
	case stored.Clock.Timestamp == 0 && isOld:
		// A restore of format 1 needs no start time. The new oracle's voters then agree on the date.
		return ledgerTime, nil
	case stored.Clock.Timestamp != 0 && (isOld || isLeadUnconfirmed || now.Add(startMargin).Before(stored.Clock.WallTime)):
		return time.Time{}, fmt.Errorf("the clocks disagree or the backup is over a day old, so the old cluster's last timestamp is unknown: in the last round the "+
			"ledger's time was %s and the writer's clock showed %s, and this machine's shows %s; correct this clock, or give --start-time a time after that timestamp",
			backupformat.FormatTime(ledgerTime), backupformat.FormatTime(stored.Clock.WallTime), backupformat.FormatTime(now))
	}
	return startTime, nil
}

// checkStoreClock follows the creation of objectstore.ProbePath, which a file server or S3 has dated by its own clock. A slow clock of the
// restoring machine would put the start below timestamps that the old cluster has issued since its last round.
func (o *Options) checkStoreClock() error {
	store, hasClock := o.Store.(objectstore.Clock)
	if !hasClock || !o.StartTime.IsZero() {
		return nil
	}
	// A concurrent restore may have removed the file. The zero time then refuses nothing.
	storeTime, err := store.ReadModificationTime(objectstore.ProbePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if now := o.GetWallTime(); storeTime.Sub(now) > maxStartTimeLead {
		return fmt.Errorf("the clock of backup %q shows %s, but this machine's only %s, so the old cluster's last timestamp is unknown; "+
			"correct the wrong clock, or give --start-time a time after that timestamp", o.Store, backupformat.FormatTime(storeTime), backupformat.FormatTime(now))
	}
	return nil
}
