package sealer

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
)

// RecordCertificate commits the certificate of a key that no gateway has used, because the log admits its revocation only after that.
// It does nothing if encoded is empty.
func (s *Sealer) RecordCertificate(task *eventloop.Task, encoded []byte, revocation *evidence.KeyChange, deadline time.Duration) error {
	if len(encoded) == 0 {
		return nil
	}
	head, err := s.WaitForHead(task, 0, deadline)
	if err != nil {
		return err
	}
	rootKey := head.RootKey
	certificate, err := evidence.ParseKeyChange(encoded)
	if err == nil {
		err = certificate.CheckCertificate(rootKey, revocation.Purpose)
	}
	if err == nil {
		err = revocation.CheckIssuer(rootKey)
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: certificate: %w", ErrInvalidArgument, err)
	case revocation.Action != evidence.ActionRevoke || certificate.GetKeyID() != revocation.GetKeyID():
		return fmt.Errorf("%w: certificate of key %s needs the revocation of that key", ErrInvalidArgument, certificate.GetKeyID())
	}
	_, err = s.commitKeyChange(task, certificate, certificate.Name, deadline)
	return err
}
