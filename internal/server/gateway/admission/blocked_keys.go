package admission

const (
	keyBucketCount = 4096
	// With less than minBlockedCost in flight, a key takes too little of the limit to matter.
	minBlockedCost = minLimitCost / 8
)

// keyBucket tracks the started items of the keys that have one hash value. If much work on a key has
// stalled, such as the reads of an account behind a lock, further items on it do not count against
// the limit of their flow. They are started all the same, so a hash collision fails no call.
type keyBucket struct {
	inFlightCost int32
	// progressTick is when an item last ended before its deadline, or the bucket was last empty.
	progressTick int32
}

// addItem reports whether the key is blocked.
func (b *keyBucket) addItem(cost, tick int) bool {
	if b.inFlightCost == 0 {
		b.progressTick = int32(tick)
	}
	isBlocked := b.inFlightCost >= minBlockedCost && int32(tick)-b.progressTick >= stallTickCount
	b.inFlightCost += int32(cost)
	return isBlocked
}

func (b *keyBucket) removeItem(cost, tick int, isProgress bool) {
	if b.inFlightCost -= int32(cost); isProgress {
		b.progressTick = int32(tick)
	}
}
