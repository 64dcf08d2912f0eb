package proofs

import (
	"math"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/txn"
)

// lookUpSecret returns the outcome of the state secret with number.
func (s *store) lookUpSecret(number int) (txn.Result, error) {
	return eventloop.Await(s.task, func(done func(txn.Result, error)) {
		s.Transactions.LookUpRequest(evidence.ComputeSecretDigest(number), s.getDeadline(), done)
	})
}

// hasSecret reports whether the log has any state secret.
func (s *store) hasSecret() (bool, error) {
	for _, number := range [...]int{1, 0} {
		if result, err := s.lookUpSecret(number); err != nil || result.Outcome == txn.OutcomeCommitted {
			return err == nil, err
		}
	}
	return false, nil
}

// readSecret returns nil unless the secret with number has committed. It waits for the release of that record, so that
// no hash and no later secret depends on one that a restore or a recovery can lose.
func (s *store) readSecret(number int) (*statetree.PeriodSecret, error) {
	result, err := s.lookUpSecret(number)
	if err != nil || result.Outcome != txn.OutcomeCommitted {
		return nil, err
	}
	if _, err := s.Sealer.WaitForRelease(s.task, result.Timestamp, s.getDeadline()); err != nil {
		return nil, err
	}
	stored, err := s.readEvidence([]uint64{result.StartTimestamp})
	if err != nil {
		return nil, err
	}
	_, record, err := evidence.ParseStored(stored[0].Value)
	return &statetree.PeriodSecret{Secret: record.Salt, LastTimestamp: result.Timestamp}, err
}

// commitSecret returns the commit timestamp of the secret with number, which another gateway may have committed first.
func (s *store) commitSecret(number int) (commitTimestamp uint64, err error) {
	record := evidence.Record{Type: evidence.TypeStateSecret, Header: evidence.Header{RequestDigest: evidence.ComputeSecretDigest(number)}}
	if _, err := s.commitRecord(record); err != nil {
		return 0, err
	}
	result, err := s.lookUpSecret(number)
	if err == nil && result.Outcome != txn.OutcomeCommitted {
		err = errLostRows
	}
	return result.Timestamp, err
}

// extendSecrets reads further numbered secrets, until they cover timestamp or the log has no more.
func (s *Service) extendSecrets(rows *store, timestamp uint64) error {
	for s.secrets.FindSecret(timestamp) == nil {
		knownCount := len(s.secrets)
		secret, err := rows.readSecret(knownCount + 1)
		if err != nil || secret == nil {
			return err
		}
		// Another task may have added it meanwhile.
		if len(s.secrets) == knownCount {
			s.secrets = append(s.secrets, *secret)
		}
	}
	return nil
}

// loadSecrets returns the secrets of a root with Root.IsRotated as given. They cover all entries up to timestamp.
func (s *Service) loadSecrets(rows *store, isRotated bool, timestamp uint64) (secrets statetree.Secrets, err error) {
	if isRotated {
		err = s.extendSecrets(rows, timestamp)
		secrets = s.secrets
	} else if secrets = s.fixedSecret; secrets == nil {
		var secret *statetree.PeriodSecret
		if secret, err = rows.readSecret(0); err == nil && secret != nil {
			secrets = statetree.Secrets{{Secret: secret.Secret, LastTimestamp: math.MaxUint64}}
			s.fixedSecret = secrets
		}
	}
	if err == nil && secrets.FindSecret(timestamp) == nil {
		err = errLostRows
	}
	return secrets, err
}

// saltedTree is the state tree of a root, with the secrets of its entries.
type saltedTree struct {
	statetree.Tree
	secrets statetree.Secrets
}

// loadTree fails with errLostRows if a recovery has lost the secret of root.
func (s *Service) loadTree(rows *store, root Root) (*saltedTree, error) {
	secrets, err := s.loadSecrets(rows, root.IsRotated, root.CutoffTimestamp)
	if err != nil {
		return nil, err
	}
	if root.coversExternalIDs {
		secrets = secrets.CoverExternalIDs()
	}
	newest := secrets.FindSecret(root.CutoffTimestamp)
	if root.IsRotated && newest.LastTimestamp != root.CutoffTimestamp {
		return nil, errLostRows
	}
	return &saltedTree{newest.NewTree(root.CutoffTimestamp), secrets}, nil
}
