package checker

import (
	"slices"
	"time"
)

// maxDateError is how far a timestamp may be from true time. It allows for the second by which
// timestamps lead after a failover, and for the few seconds by which clocks that agree can be wrong.
const maxDateError = 10 * time.Second

// checkDates compares timestamps with true time, through the observations of checkTimestamps. A transfer
// ID is bounded below by its call, and above through its commit timestamp.
func (c *checker) checkDates() {
	convertToTimes := func(observed observation) (date, trueTime time.Time) {
		return time.Unix(0, int64(observed.timestamp)).UTC(), time.Unix(0, c.ClockOrigin).Add(observed.time).UTC()
	}
	for _, returned := range c.order.returned {
		if date, trueTime := convertToTimes(returned); date.Sub(trueTime) > maxDateError {
			c.addViolation(CheckDates, "a timestamp of %s was returned by %s", date, trueTime)
		}
	}
	for _, issued := range slices.Concat(c.order.issued, c.order.transferIDs) {
		if date, trueTime := convertToTimes(issued); trueTime.Sub(date) > maxDateError {
			c.addViolation(CheckDates, "a timestamp of %s was issued after %s", date, trueTime)
		}
	}
}
