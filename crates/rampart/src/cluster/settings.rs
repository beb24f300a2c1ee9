//! Overrides of genesis parameters, from the command line or a scenario file.

use anyhow::{Context, Result};
use rampart_types::Parameters;

/// Parses `KEY=VALUE`, where the value is TOML or else a bare string.
pub fn parse_setting(text: &str) -> Result<(String, toml::Value)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.trim().to_owned(), value.trim().parse().unwrap_or_else(|_| value.trim().into())))
}

/// Returns `parameters` with the fields in `overrides` replaced.
pub fn override_parameters(
    parameters: &Parameters,
    overrides: impl IntoIterator<Item = (String, toml::Value)>,
) -> Result<Parameters> {
    let mut table = toml::Table::try_from(parameters)?;
    table.extend(overrides);
    let parameters: Parameters = table.try_into().context("invalid genesis parameter")?;
    parameters.validate()?;
    Ok(parameters)
}
