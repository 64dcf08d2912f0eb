-- Requires the psql variable account_count.
-- Account 0 is the funding account. Its negative balance makes sum(balance) zero.
CREATE TABLE accounts (
    account_id integer NOT NULL,
    balance    bigint  NOT NULL
) WITH (fillfactor = 80); -- Free space per page allows heap-only tuple updates.

INSERT INTO accounts VALUES (0, -1000000::bigint * :account_count);
INSERT INTO accounts SELECT generate_series(1, :account_count), 1000000;
ALTER TABLE accounts ADD PRIMARY KEY (account_id);

-- The request key is 16 bytes, split into two bigints because pgbench generates only 64-bit integers.
CREATE TABLE request_keys (
    request_key_high bigint NOT NULL,
    request_key_low  bigint NOT NULL,
    evidence_id      bigint NOT NULL,
    PRIMARY KEY (request_key_high, request_key_low)
);

-- 48 bytes of fixed columns plus a 152-byte payload: 200 bytes per row.
CREATE TABLE evidence (
    evidence_id       bigint      PRIMARY KEY,
    request_key_high  bigint      NOT NULL,
    request_key_low   bigint      NOT NULL,
    amount            bigint      NOT NULL,
    created_at        timestamptz NOT NULL,
    debit_account_id  integer     NOT NULL,
    credit_account_id integer     NOT NULL,
    payload           text        NOT NULL
);
CREATE SEQUENCE evidence_id_sequence CACHE 32;

VACUUM (FREEZE, ANALYZE) accounts;

-- Posts one transfer and returns its evidence_id.
-- A duplicate request key returns the existing evidence_id and modifies no table.
CREATE FUNCTION post_transfer(
    p_request_key_high  bigint,
    p_request_key_low   bigint,
    p_debit_account_id  integer,
    p_credit_account_id integer,
    p_amount            bigint,
    p_payload           text
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_evidence_id bigint := nextval('evidence_id_sequence');
BEGIN
    IF p_amount <= 0 OR p_debit_account_id = p_credit_account_id THEN
        RAISE 'invalid transfer: amount=%, debit_account_id=%, credit_account_id=%',
            p_amount, p_debit_account_id, p_credit_account_id;
    END IF;

    INSERT INTO request_keys VALUES (p_request_key_high, p_request_key_low, v_evidence_id)
        ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        RETURN (SELECT evidence_id FROM request_keys
                WHERE request_key_high = p_request_key_high AND request_key_low = p_request_key_low);
    END IF;

    INSERT INTO evidence VALUES (v_evidence_id, p_request_key_high, p_request_key_low, p_amount,
                                 now(), p_debit_account_id, p_credit_account_id, p_payload);

    -- Row locks are acquired in ascending account_id order to prevent deadlocks.
    -- The merchant has the maximum account_id, so its lock is acquired last.
    IF p_credit_account_id < p_debit_account_id THEN
        UPDATE accounts SET balance = balance + p_amount WHERE account_id = p_credit_account_id;
        IF NOT FOUND THEN
            RAISE 'credit_account_id=% does not exist', p_credit_account_id;
        END IF;
    END IF;

    UPDATE accounts SET balance = balance - p_amount
        WHERE account_id = p_debit_account_id AND balance >= p_amount;
    IF NOT FOUND THEN
        RAISE 'debit_account_id=% does not exist or has balance < amount=%', p_debit_account_id, p_amount;
    END IF;

    IF p_credit_account_id > p_debit_account_id THEN
        UPDATE accounts SET balance = balance + p_amount WHERE account_id = p_credit_account_id;
        IF NOT FOUND THEN
            RAISE 'credit_account_id=% does not exist', p_credit_account_id;
        END IF;
    END IF;

    RETURN v_evidence_id;
END
$$;
