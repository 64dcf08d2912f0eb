package checker

import "google.golang.org/grpc/codes"

// getReleasedCount returns the number of released records that a successful call shows, if it shows one.
func (f *FeedCall) getReleasedCount() (count uint64, isKnown bool) {
	return f.StartIndex + uint64(f.RecordCount) + f.RemainingCount, f.Code == codes.OK && (!f.IsFromEnd || f.RecordCount > 0)
}

// checkFeed requires each page to be the part of the final log at its cursor, from a release that is no older than any returned before.
func (c *checker) checkFeed() {
	var released realTimeOrder // It holds record counts in place of timestamps.
	for call := range c.CheckpointCalls.IterateRows() {
		released.returned = append(released.returned, observation{call.End, call.TreeSize})
	}
	for call := range c.FeedCalls.IterateRows() {
		if count, isKnown := call.getReleasedCount(); isKnown {
			released.returned = append(released.returned, observation{call.End, count})
		}
	}
	released.sortObservations()
	for call := range c.FeedCalls.IterateRows() {
		if !c.checkStatus("feed_page", call.Call) {
			continue
		}
		c.report.Counts["feed_record"] += int(call.RecordCount)
		switch count, isKnown := call.getReleasedCount(); {
		case call.RecordCount > call.PageSize, call.RecordCount == 0 && call.RemainingCount > 0, isKnown && count > uint64(len(c.Log)):
			c.addViolation(CheckFeed, "page %+v has the wrong length for a log of %d records", *call, len(c.Log))
		case !isKnown:
		case call.Digest != c.computeFeedDigest(call):
			c.addViolation(CheckFeed, "page %+v differs from the log", *call)
		case count < released.getLowerBound(call.Start):
			c.addViolation(CheckFeed, "page %+v lacks records that were released before it", *call)
		case call.IsFromEnd && call.StartIndex < released.getLowerBound(call.FromEndTime):
			c.addViolation(CheckFeed, "page %+v starts before the end of the feed", *call)
		}
	}
}

// checkFeedCompletion requires the complete timestamp of a page to lie between the records up to its end and those after it.
// At the end of the feed, it must also reach every checkpoint that was returned before.
func (c *checker) checkFeedCompletion() {
	var released realTimeOrder
	for call := range c.CheckpointCalls.IterateRows() {
		released.returned = append(released.returned, observation{call.End, call.Timestamp})
	}
	released.sortObservations()
	for call := range c.FeedCalls.IterateRows() {
		count, isKnown := call.getReleasedCount()
		switch endIndex := call.StartIndex + uint64(call.RecordCount); {
		case call.Code == codes.OK && call.RemainingCount == 0 && call.CompleteTimestamp < released.getLowerBound(call.Start):
			c.addViolation(CheckFeed, "page %+v has a complete timestamp below an earlier checkpoint", *call)
		case !isKnown || count > uint64(len(c.Log)):
		case endIndex > 0 && call.CompleteTimestamp < c.Log[endIndex-1].CommitTimestamp:
			c.addViolation(CheckFeed, "page %+v has a complete timestamp below a delivered record", *call)
		case endIndex < uint64(len(c.Log)) && call.CompleteTimestamp >= c.Log[endIndex].CommitTimestamp:
			c.addViolation(CheckFeed, "page %+v is followed by a record at or below its complete timestamp", *call)
		}
	}
}

func (c *checker) computeFeedDigest(call *FeedCall) (digest uint64) {
	for index := call.StartIndex; index < call.StartIndex+uint64(call.RecordCount); index++ {
		digest = addFeedRecord(digest, index, c.Log[index].FeedFingerprint)
	}
	return digest
}
