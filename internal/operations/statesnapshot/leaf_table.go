package statesnapshot

import (
	"bytes"
	"cmp"
	"context"
	"math"

	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/codec"
)

// SubjectVisitor receives a row of a leaf table: the ID of a record, and the leaves that concern it, in log order.
type SubjectVisitor = func(subjectID uint64, leaves []verifier.IndexedLeaf) error

type subject struct {
	id     uint64
	leaves []verifier.IndexedLeaf
}

func decodeSubjects(rows []row) ([]subject, error) {
	subjects := make([]subject, len(rows))
	for index, encoded := range rows {
		reader := codec.NewReader(encoded.value)
		for subjects[index].id = encoded.key; reader.Len() > 0; {
			subjects[index].leaves = append(subjects[index].leaves, verifier.IndexedLeaf{Index: reader.ReadUvarint(), Data: reader.ReadBytes()})
		}
		if reader.Err() != nil || len(encoded.value) == 0 {
			return nil, codec.ErrMalformed
		}
	}
	return subjects, nil
}

func (b *Backup) visitLeafChunks(ctx context.Context, chunks []chunk, visit SubjectVisitor) error {
	return visitChunks(ctx, b, chunks, decodeSubjects, func(subjects []subject) (err error) {
		for index := 0; index < len(subjects) && err == nil; index++ {
			err = visit(subjects[index].id, subjects[index].leaves)
		}
		return err
	})
}

func (b *Backup) visitLeafTable(ctx context.Context, tableHash string, visit SubjectVisitor) error {
	chunks, err := b.readChunkList(tableHash)
	if err != nil {
		return err
	}
	return b.visitLeafChunks(ctx, chunks, visit)
}

// writeLeafTable stores the table previousHash with changes. It reads and rewrites only the chunks that change.
func (s *Snapshot) writeLeafTable(ctx context.Context, previousHash string, changes *leafChanges) (tableHash string, _ error) {
	chunks, err := s.backup.readChunkList(previousHash)
	if err == nil {
		err = changes.spillChanges()
	}
	merger := leafMerger{s.newTableWriter(), changes}
	for index := 0; index < len(chunks) && err == nil; index++ {
		endKey := uint64(math.MaxUint64)
		if index+1 < len(chunks) {
			endKey = chunks[index+1].firstKey
		}
		err = cmp.Or(merger.mergeChunk(chunks[index], endKey), ctx.Err())
	}
	if err == nil {
		err = merger.mergeRows(nil, math.MaxUint64)
	}
	if err != nil {
		return "", err
	}
	return merger.finishTable()
}

type leafMerger struct {
	*tableWriter
	changes *leafChanges
}

func (m leafMerger) mergeChunk(stored chunk, endKey uint64) error {
	if m.changes.getNextKey() >= endKey {
		return m.addChunk(stored)
	}
	rows, err := m.backup.readRows(stored)
	if err != nil {
		return err
	}
	return m.mergeRows(rows, endKey)
}

// mergeRows adds rows and the changes below endKey.
func (m leafMerger) mergeRows(rows []row, endKey uint64) (err error) {
	for err == nil && (len(rows) > 0 || m.changes.getNextKey() < endKey) {
		merged := row{key: m.changes.getNextKey()}
		if len(rows) > 0 && rows[0].key <= merged.key {
			merged, rows = row{rows[0].key, bytes.Clone(rows[0].value)}, rows[1:] // The last open hold of a chunk must not keep it in memory.
		}
		for err == nil && m.changes.getNextKey() == merged.key {
			var change []byte
			change, err = m.changes.takeChange()
			if merged.value = append(merged.value, change...); len(change) == 0 {
				merged.value = nil
			}
		}
		if err == nil && len(merged.value) > 0 {
			err = m.addRow(merged)
		}
	}
	return err
}
