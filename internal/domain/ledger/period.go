package ledger

import (
	"math"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A server or container may have no time zone database.
)

// Period is the interval of a statement.
type Period struct {
	// First and Last are inclusive. The zero value is no bound.
	First, Last time.Time
	Location    *time.Location
}

// locations caches time.LoadLocation, which reads a file. Its keys are the names of existing zones.
var locations sync.Map

// ParsePeriod returns the period from the start of from to the end of to. Each is empty, an RFC 3339 time, or a
// day in timeZone, which is UTC if empty.
func ParsePeriod(from, to, timeZone string) (period Period, err error) {
	if period.Location, err = LoadTimeZone(timeZone); err != nil {
		return period, err
	}
	if period.First, _, err = parseBound("from", from, period.Location); err != nil {
		return period, err
	}
	if _, period.Last, err = parseBound("to", to, period.Location); err != nil {
		return period, err
	}
	if to != "" && period.First.After(period.Last) {
		return period, newFieldError("from=%q must not follow to=%q", from, to)
	}
	return period, nil
}

// LoadTimeZone returns the zone with an IANA name, or UTC for the empty name.
func LoadTimeZone(name string) (*time.Location, error) {
	if name == "" {
		return time.UTC, nil
	}
	if cached, isCached := locations.Load(name); isCached {
		return cached.(*time.Location), nil
	}
	location, err := time.LoadLocation(name)
	if err != nil || name == "Local" || strings.Contains(name, ".") || strings.Contains(name, "//") {
		return nil, newFieldError("time_zone=%s must be an IANA name, such as Europe/Berlin", quoteValue(name))
	}
	locations.Store(name, location)
	return location, nil
}

// parseBound returns the first and the last instant that text denotes.
func parseBound(field, text string, location *time.Location) (first, last time.Time, err error) {
	if text == "" {
		return first, last, nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil && day.Year() > 1 {
		return GetStartOfDay(day, location), GetStartOfDay(day.AddDate(0, 0, 1), location).Add(-time.Nanosecond), nil
	}
	// The + of an offset arrives as a space if a URL's query does not escape it.
	if instant, err := time.Parse(time.RFC3339Nano, strings.ToUpper(strings.Replace(text, " ", "+", 1))); err == nil && instant.Year() > 1 {
		return instant, instant, nil
	}
	return first, last, newFieldError("%s=%s must be a date such as 2027-01-31, or a time with its zone such as 2027-01-31T23:59:59Z", field, quoteValue(text))
}

// GetStartOfDay returns the first instant with the date of day in location, where a change of offset can skip or repeat midnight.
func GetStartOfDay(day time.Time, location *time.Location) time.Time {
	midnight := time.Date(day.Year(), day.Month(), day.Day(), 0, 0, 0, 0, location)
	zoneStart, zoneEnd := midnight.ZoneBounds()
	if midnight.Day() != day.Day() {
		return zoneEnd
	}
	if earlier := zoneStart.Add(-time.Nanosecond); earlier.Format(time.DateOnly) == day.Format(time.DateOnly) {
		_, offsetSeconds := earlier.Zone()
		return day.Add(-time.Duration(offsetSeconds) * time.Second).In(location)
	}
	return midnight
}

// ConvertTime returns the timestamp of instant: 0 for the zero value, and 1 if it precedes every commit.
func ConvertTime(instant time.Time) uint64 {
	switch {
	case instant.IsZero():
		return 0
	case instant.Before(time.Unix(0, MinTimestamp)):
		return 1
	case instant.After(time.Unix(0, math.MaxInt64)):
		return math.MaxInt64
	}
	return uint64(instant.UnixNano())
}
