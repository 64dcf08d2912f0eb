package importer

import "github.com/cespare/xxhash/v2"

// bloomFilter has two bits for each key.
type bloomFilter [16 << 20]byte

func (f *bloomFilter) listBitIndexes(key []string) [2]uint32 {
	digest := xxhash.New()
	for _, part := range key {
		_, _ = digest.WriteString(part) // It never fails.
		_, _ = digest.WriteString("\n")
	}
	hash := digest.Sum64()
	return [...]uint32{uint32(hash) % uint32(8*len(f)), uint32(hash>>32) % uint32(8*len(f))}
}

func (f *bloomFilter) addKey(key ...string) {
	for _, index := range f.listBitIndexes(key) {
		f[index/8] |= 1 << (index % 8)
	}
}

func (f *bloomFilter) mayHaveKey(key ...string) bool {
	for _, index := range f.listBitIndexes(key) {
		if f[index/8]&(1<<(index%8)) == 0 {
			return false
		}
	}
	return true
}
