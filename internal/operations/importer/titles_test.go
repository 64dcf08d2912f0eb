package importer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowOfAnExportWithOtherColumnsIsNoTitle(t *testing.T) {
	columns := []column{columnID, columnCurrency, columnDebitAccountID, columnCreditAccountID, columnAmount, columnOriginalTime, columnExternalID}
	for title, isRow := range map[string]bool{
		",EUR,bank,alice,100,2019-01-01\n":     true,
		"bank,alice,100,EUR,2019-01-01\n":      true,
		"2019-01-01;100;eur;bank;alice;;\n":    true,
		"alice,EUR\n":                          true,
		"treasury,carol,1.5,USDT,2019-01-01\n": true,
		"carol,POINTS2\n":                      true,
		"Currency,EUR\n":                       false,
		"Exported,2019-01-01\n":                false,
		"Account,4711,EUR\n":                   false,
	} {
		require.Equal(t, isRow, checkTitles([]string{title}, ',', columns) != nil, title)
	}
}

func TestTitleWithoutAnAmountIsSkipped(t *testing.T) {
	columns := []column{columnID, columnDebitAccountID, columnCreditAccountID, columnAmount, columnOriginalTime, columnReference, columnCurrency}
	for title, isRow := range map[string]bool{
		"Report,Transfers,From,2019-03-01,To,2019-03-31\n":      false,
		"Report;Transfers;From;01.03.2019 09:00;To;31/3/19\r\n": false,
		"bank;alice;1.250.000;EUR;01.03.2019\n":                 true,
		"bank;alice;1.25.000;INR;01.03.2019\n":                  true,
		"bank,alice,20190301,points,2019-03-01\n":               true,
	} {
		require.Equal(t, isRow, checkTitles([]string{title}, ',', columns) != nil, title)
	}
}
