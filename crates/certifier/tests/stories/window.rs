//! How long the conflict window lasts under load.

use meridian_protocol::records::{BatchRun, StripeGrowth, StripeLength};

use super::*;

/// For each fold of a tenth of a second, how many folds back its horizon is. The first `old` are from
/// before folds had dates. A hub opens `ahead` folds before it certifies them.
fn lengths(stripes_mb: &[u64], transactions_mb: u64, old: u64, ahead: usize) -> Vec<u64> {
    let mut window = ConflictWindow::new(WindowSize::default());
    let runs = (0..).map(Stripe).zip(stripes_mb).map(|(stripe, mb)| {
        let to = StripeLength { bytes: mb * 100_000, ..StripeLength::default() };
        let growth = StripeGrowth { stripe, from: StripeLength::default(), to };
        BatchRun { origin: Origin::default(), growth, first: Position::ZERO }
    });
    let mut layout = FoldLayout { runs: runs.collect(), ..FoldLayout::default() };
    let mut horizons = Vec::new();
    for fold in 1..=300 {
        layout.time = LogTime::from_micros(fold * 100_000);
        layout.weight += (stripes_mb.iter().sum::<u64>() + transactions_mb) * 100_000;
        layout.gained = if fold > old { FoldLayout::IDS_NEVER_EXPIRE } else { Duration::ZERO };
        horizons.push(window.open(FoldNumber(fold), &layout));
        horizons.iter().nth_back(ahead).into_iter().for_each(|it| window.settle(*it));
    }
    (1..).zip(horizons).map(|(fold, horizon)| fold - horizon.fold.0).collect()
}

#[test]
fn it_lasts_as_long_as_its_busiest_stripe_and_its_transactions_allow() {
    let tenths =
        |stripes_mb: &[u64], transactions_mb| lengths(stripes_mb, transactions_mb, 0, 0)[299];
    assert_eq!(tenths(&[10; 11], 40), 101);
    assert_eq!(tenths(&[14; 8], 40), 96);
    assert_eq!(tenths(&[10; 22], 80), 51);
    // One stripe alone may still have all of the weight.
    assert_eq!(tenths(&[0, 110, 0], 40), 27);
}

#[test]
fn folds_with_no_dates_keep_their_horizons_however_many_a_hub_has_open() {
    let serial = lengths(&[10; 11], 40, 100, 0);
    assert_eq!((serial[99], serial[110], serial[299]), (27, 27, 101));
    for ahead in [1, 7, 64] {
        assert_eq!(lengths(&[10; 11], 40, 100, ahead), serial);
    }
}
